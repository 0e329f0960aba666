# A proxy's password was printed

**With a URL such as `https://bob:secret@host`, warnings and errors showed the password.** Both clients now send the login as a
header, and show the URL without it.

**How it showed.** A tester of the clients saw it in a warning of `kestrel balance`. The TypeScript client passed such a URL
to `fetch`, which refuses it.

**The cause.** The URL was kept and shown as it was given, also when it was malformed.

**The cost.** None. A comma in a password must be written `%2C`, since commas separate the command's URLs.

**The tests** are `a_proxys_password_is_sent_and_never_shown` in `crates/cli`, and "a proxy's password is sent as a header and
never shown" in `clients/typescript/test/faults.test.ts`.

## Passwords with a slash or a comma

A tester then found that `http://bob:12/secret@host` was read as the host `bob` with a path, and shown whole. A password with
a comma was cut in two, and its first part was shown as a bad address.

Both clients now refuse a URL with an `@` in its path, which must be written `%40`. The command does not show a bad address
if a later one in the list has an `@`.

The tests are `a_password_whose_slash_or_comma_was_not_escaped_is_never_shown` and "a password with a slash that is not escaped
is refused, and not shown". Both failed without the fix.
