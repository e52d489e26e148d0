//go:build browser

package dashboard_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	browserPath         = flag.String("browser", "chromium", "Chromium or Chrome executable")
	screenshotDirectory = flag.String("screenshots", "", "write a PNG of each checked page to this directory")
)

// browser is one tab of a headless browser.
type browser struct {
	t   *testing.T
	ctx context.Context
}

// startBrowser fails the test on any script error, policy violation or malformed SVG.
func startBrowser(t *testing.T) *browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(*browserPath), chromedp.DisableGPU,
		chromedp.Flag("disable-component-update", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	allocator, cancelAllocator := chromedp.NewExecAllocator(t.Context(), options...)
	t.Cleanup(cancelAllocator)
	ctx, cancel := chromedp.NewContext(allocator, chromedp.WithErrorf(t.Logf))
	t.Cleanup(cancel)
	chromedp.ListenTarget(ctx, func(event any) {
		switch event := event.(type) {
		case *runtime.EventExceptionThrown:
			t.Error(event.ExceptionDetails)
		case *log.EventEntryAdded:
			assert.Equal(t, log.SourceNetwork, event.Entry.Source, event.Entry.Text)
		}
	})
	started := &browser{t, ctx}
	started.runActions()
	return started
}

func (b *browser) runActions(actions ...chromedp.Action) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Run(b.ctx, actions...))
}

func (b *browser) evaluateScript(script string) (result string) {
	b.t.Helper()
	b.runActions(chromedp.Evaluate("String("+script+")", &result))
	return result
}

func (b *browser) waitForText(selector, pattern string) {
	b.t.Helper()
	require.EventuallyWithT(b.t, func(collect *assert.CollectT) {
		var text string
		assert.NoError(collect, chromedp.Run(b.ctx, chromedp.Evaluate(fmt.Sprintf("document.querySelector(%q).innerText", selector), &text)))
		assert.Regexp(collect, pattern, text)
	}, 30*time.Second, 50*time.Millisecond)
}

// checkLayout requires that nothing scrolls horizontally, and that no key, label or ID wraps in a narrow column.
func (b *browser) checkLayout(name string) {
	b.t.Helper()
	for _, width := range []int64{360, 960, 1280} {
		b.runActions(chromedp.EmulateViewport(width, 800))
		if *screenshotDirectory != "" {
			var image []byte
			b.runActions(chromedp.FullScreenshot(&image, 100))
			require.NoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, fmt.Sprintf("%s-%d.png", name, width)), image, 0o600))
		}
		require.Equal(b.t, "0", b.evaluateScript("document.documentElement.scrollWidth - document.documentElement.clientWidth"), width)
		require.Empty(b.t, b.evaluateScript(`[...document.querySelectorAll('code')]
			.filter(code => code.getClientRects().length > 2 && code.getBoundingClientRect().width < 150).map(code => code.textContent)`), width)
	}
}
