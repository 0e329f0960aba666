# The libraries cannot settle a payment below the height at which it was signed

**This is open.** After `--abandon-above`, a saved payment that is sent again can become final below its `unusedAt`. It is paid once, and every call leaves it `open`.

**Who found it.** An independent tester (a model), in TypeScript. The Rust library has the same bound.

**Cause.** No block up to that height is believed or searched. The command lowers the height to 0, which it may because its file also holds the validator set.

**The attempt.** Without the bound in TypeScript, the payment was settled. But keys that had retired before it was signed could then forge an account and a receipt, for a client that starts from their set.

**What to do.** Start the client from a recent checkpoint, and set that payment's `unusedAt` to the height above which blocks were abandoned.

**Test.** `a payment that was signed at an abandoned height is settled below it`, in `clients/typescript/test/abandoned.test.ts`, is expected to fail.
