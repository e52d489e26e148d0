package deadlock

// maxLocalMessages bounds the work that one call of HandleMessage causes.
const maxLocalMessages = 16

// localMessages are the bulk messages that a shard has sent to itself during HandleMessage. They are handled
// before that returns, while their victim is still in the CPU cache. Most messages for an upgrader are local.
type localMessages struct {
	isCollecting bool
	messages     []Message
}

// HandleMessage processes a message from Environment.SendToShard or Transaction.HandleMessage.
func (d *Detector) HandleMessage(message Message) {
	d.local.isCollecting = true
	d.deliverMessage(message)
	for index := 0; index < len(d.local.messages); index++ {
		d.deliverMessage(d.local.messages[index])
	}
	clear(d.local.messages)
	d.local = localMessages{messages: d.local.messages[:0]}
}

func (d *Detector) deliverMessage(message Message) {
	if d.options.ObserveProbe != nil {
		if path, isProbe := message.getProbePath(); isProbe {
			d.options.ObserveProbe(path)
		}
	}
	if message.body != nil && (!d.isClosed || message.IsUnpin()) {
		message.body.deliver(d)
	}
}

func (d *Detector) send(shard ShardID, body messageBody) {
	message := Message{body}
	if shard == d.options.Shard && d.local.isCollecting && len(d.local.messages) < maxLocalMessages && message.IsBulk() {
		d.local.messages = append(d.local.messages, message)
	} else {
		d.host.SendToShard(shard, message)
	}
}
