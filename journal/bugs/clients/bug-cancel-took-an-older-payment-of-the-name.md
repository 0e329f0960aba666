# `cancel NAME` succeeded for an older payment, and the open one was paid

**A cancel now refuses a name that several payments have, with exit code 2, and lists a file for each.**

**How it showed.** An independent tester (a model) paid the rent with `--once rent.json` in a folder for each month. January's was cancelled. From the folder above, `cancel rent.json` then succeeded on January's proof, and February's was paid.

**Cause.** Files of `--once` in different folders share a name, and are told apart by their rows. A cancel has no rows, and took the first payment that ever had the name.

**Fix.** The cancel lists the folder for all payments of that name. Their files begin with it, so it reads only those, and folders of `d595354a` need no new list. It also counts a file of that name in the working folder.
Each payment's own file in the key's folder is accepted as an argument, since its file of `--once` may be gone.

Choosing the only open one would spare a step. But its user may have meant one that is paid, and would then end another payment.

**Cost.** A cancel by name lists 256 subfolders, so its time grows with the folder. `send` lists nothing.

Test: `a_cancel_refuses_a_name_that_two_payments_have_and_takes_the_file_that_it_names`.
