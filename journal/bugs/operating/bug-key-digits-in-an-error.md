# An error showed the first digits of a key

**A file that begins with 64 hex digits is now refused before it is parsed as JSON.**

**How it showed.** A key file was given in place of a genesis. If the key began with decimal digits, the error quoted them as a number of the wrong type.

**Who found it.** A tester of the operator's tools.

**The cause.** The parser's errors quote the value that they met.

**The fix** is `refuse_key`, which guards `read_json` and the files of `kestrel send`. It costs nothing.

**The test** is `no_digit_of_a_key_that_is_given_in_place_of_json_is_shown` in `crates/cli`. It failed without the fix.
