# A key file was taken for a list of addresses

**`kestrel watch --addresses-file` now refuses a key file, and no error advises correcting one.** The key was never sent or printed, since `watch` reads whole blocks and tells no
node its addresses. But the command watched the key's digits as if they were an address, and so showed none of its owner's payments.

**How it showed.** A tester gave a key file for the list, and the command accepted it. The errors for a damaged key file, and for a key file in place of JSON, ended with "correct the file".
Somebody who edits a key loses its money.

**The cause.** A key and an address in hex are both 64 digits. And the two errors shared their last words with those about settings.

**The fix.** `watch` refuses a regular file that would be accepted as a key: it holds 64 hex digits and nothing else, and only its owner has access. The two errors now advise
restoring the key from its backup, and naming another file.

**The cost.** A private file with a single address in hex is refused too. Write that address with its checksum, or give it as an argument. A key that others can read, or that comes through a pipe, cannot be told
from an address, and no command accepts the former as a key.

**The tests** are `a_key_file_is_not_taken_for_a_list_of_addresses` and `no_error_advises_to_edit_a_key_file` in `crates/cli`. Both failed without the fix.
