# A very long `timeoutMs` ended every call at once

**Timers overflow at 2^31 ms.** The TypeScript client now takes a longer timeout for that, which is nearly 25 days.

**How it showed.** An independent tester (a model) passed 30 days, and `Infinity` (I10).

**Test.** "a very long timeout does not end a call at once".
