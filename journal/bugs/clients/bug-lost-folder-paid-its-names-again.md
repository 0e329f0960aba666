# A key that had lost its folder paid its names again

**`send --name` now exits with 4 if its folder was begun after the key's first payment, until the owner gives `--new-folder` once.**

**How it showed.** It was listed as having no fix (KI7), since a lost folder looks like a first payment. An independent reviewer (a model) pointed out that the account's nonce tells them apart.

**Fix.** A folder that has never saved a payment knows all names only if the key's next nonce is 0. If its first payment has a higher one, it gets the file `begun-late`, which stays until `--new-folder`.
Without that file, one payment without a name, or one with `--once`, would have made the new folder pass for the old one.

Payments without a name, and those with only `--once`, are not held up: the first have no name to lose, and the second keep their own file. A folder that `d595354a` has used has no such file, and goes on as before.

**Cost.** A key that has paid through a library, or from another machine, needs the flag once for each new folder.

**What stays.** A folder that is restored from an old backup has payments, and so passes. So do two folders that were both begun at nonce 0 or vouched for. Only names on the chain would end that.

Test: `a_key_that_has_lost_its_folder_pays_no_name_until_its_owner_says_so`.
