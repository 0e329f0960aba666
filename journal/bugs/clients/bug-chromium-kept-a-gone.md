# Chromium kept a `gone` for ever

**One 410 from a pruned node answered every later request for that block, from the cache.** Errors and requests now forbid
caching.

**How it showed.** A review of the code found it.

**Cause.** Chromium takes a 410 without `Cache-Control` as fresh for good.

**Fix.** Each error of the API has `Cache-Control: no-store`. The TypeScript client asks with `no-store` too, for older nodes and
for what is cached already. It costs nothing, since no success was cacheable.

**Test.** The test in a real Chromium reads a block through a server that says `gone` once. Each test of a refusal in
`node/src/http` checks the header.
