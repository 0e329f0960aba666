# An endless timeout made the Rust client panic

**`with_retry_timeout(Duration::MAX)` panicked at the first call.** A timeout of over 30 years now counts as 30 years.

**Who found it.** An independent tester (a model), on `d595354a`, in plain use of the library.

**The cause.** The timeout was added to the present moment, which overflows. The same sum was in `with_timeout`'s users and in the function that retries a call.

**The fix.** Each place that takes a timeout from the caller caps it.

**The test** is `timeouts_may_be_endless`.
