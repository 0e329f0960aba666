# Under load, a stalled fill raised no alert

**`KestrelFillStalled` needed a share of the state that did not change at all for ten minutes.** It now fires if the fill
receives under 1 KB a second, or if the share moves by under 0.1% in ten minutes.

**How it showed.** A tester suspected it. In `promtool`, the rule stayed silent for a node whose fill was off, and for one
that got nothing of use, while blocks moved their shares.

**The cause.** A node also keeps the accounts that it fetches for blocks, so the share moves without any fill.

**The cost.** A fill that would take over a week now raises the alert too.

**The test.** The case "blocks move the share" in `deploy/alerts.test.yml`. It runs only where `promtool` is installed.
