# journal/bugs/clients

`cargo xtask journal` writes this part of [the journal](../README.md)'s index.

## Entries

- [A refounding confirmed a payment of an abandoned block](bug-abandoned-payment-confirmed.md). A saved outcome was believed if its height was kept, although the kept block was another.
- [A device's P-256 key gave an address that nobody holds](bug-address-that-nobody-holds.md). `kestrel address --signer` printed it with a sound checksum.
- [An error advised `--resume` with the previous command's payment](bug-advice-named-the-earlier-payment.md). A payment that was never signed could be reported as final.
- [After two refoundings, a statement's advice skipped the chain between](bug-advice-skipped-the-chain-between.md). The error now names every chain since the last statement, each with its last block.
- [A power cut kept the anchor and lost the rows](bug-anchor-synced-before-its-rows.md). A daily statement's file was empty after a power cut, and no later run gave its rows.
- [A client showed a deposit, and then a balance from before it](bug-balance-below-a-deposit.md). Both clients promise never to go back to an older height, but a block that `watch` gave did not count.
- [A balancer that takes turns kept an old block from being verified](bug-balancer-in-step-with-a-client.md). Behind a round-robin nginx with one cut-off node, no block of a retired set was ever verified, so `send` never ended and its key stayed locked.
- [A client stayed on a cut-off node behind a balancer](bug-balancer-pinned-a-client.md). An exchange stopped crediting deposits in silence, because its retries kept one connection busy for ever.
- [`verify_block` believed a set that it knew to be retired](bug-bare-checks-believed-retired-sets.md). The public checks of both clients refuse whatever the newest known set has not signed.
- [An anchor moved past rows that were never printed](bug-bookmark-passed-unprinted-rows.md). After a refounding, the daily statement gave 50 of 120 new rows, and never the rest.
- [Books that fell a trusting period behind could not catch up safely](bug-books-a-trusting-period-behind.md). No new checkpoint helped a `watch` whose next block was of an expired set.
- [On a new chain, one cancel ended the key's other payments](bug-cancel-ended-other-carried-payments.md). Each payment that is made anew after a refounding tries the key's nonces from the first on, and so met every cancel.
- [A cancel printed a payroll's results under the wrong lines](bug-cancel-numbered-a-payrolls-rows.md). The key's folder now saves a payroll's lines, and `cancel` prints those, or an empty cell where it does not know.
- [A cancel that a refounding had voided was still vouched for](bug-cancel-that-a-refounding-voided.md). On a new chain that lacks a cancel's block, `kestrel cancel` now cancels again, and until then `send` says that the payment is open.
- [`cancel NAME` succeeded for an older payment, and the open one was paid](bug-cancel-took-an-older-payment-of-the-name.md). A cancel now refuses a name that several payments have, with exit code 2, and lists a file for each.
- [Cancelling a stuck payroll got most of its rows paid](bug-cancel-woke-a-stuck-payroll.md). The first cancel closed the gap before the parked rows, and those then beat the later cancels.
- [A carried bundle blocked its key on a chain without bundles](bug-carried-bundle-blocked-its-key.md). A payment with a reference was made anew on a chain of protocol 2, and saved as open although no node takes it.
- [Carrying a payment over was retried for ever once the first blocks were dropped](bug-carrying-over-needed-dropped-blocks.md). It now exits with 4, and says to ask a node that keeps the history.
- [Chromium kept a `gone` for ever](bug-chromium-kept-a-gone.md). One 410 from a pruned node answered every later request for that block, from the cache.
- [Amounts with one meaning were refused](bug-clear-amounts-were-refused.md). Payrolls and genesis files refused `750.0`, `1 507` and `7.50E+02`.
- [Clients shared one part of the limits behind nginx](bug-clients-shared-a-part-behind-nginx.md). Addresses that differ only in the first byte counted as one, as did all of IPv6.
- [Two commands waited for the end of a pipe that stayed open](bug-commands-waited-for-a-pipes-end.md). A signer that started an agent hung its payment, and with the folder's lock all others of that key.
- [A copy paid a payroll whose cancel had succeeded](bug-copy-paid-a-cancelled-payroll.md). A copy of the payroll's file signed its next successors before it had seen the cancel.
- [A copy paid after a refounding had voided its cancel](bug-copy-paid-after-a-voided-cancel.md). A payment is now made anew on a new chain only with `--carry-over`.
- [A corrected payroll said that nothing was sent](bug-corrected-payroll-said-nothing-was-sent.md). `kestrel send` now says how many of a file's payments are paid when it refuses other rows, and no row can hide in the header of a CSV file.
- [A customer named `constructor` stopped the exchange's program](bug-customer-named-constructor.md). The program in `docs/exchange.md` crashed at that customer's first deposit, and again at each restart.
- [A node that was cut off called a final transfer pending](bug-cut-off-node-said-pending.md). `pending` and `parked` were said without knowing the newest blocks.
- [A node that was down kept a long list at its dropped height](bug-dead-node-kept-a-list-at-its-height.md). `accounts` moved on to a later height only if every URL said `gone`.
- [The exchange missed a deposit to an address that it had not loaded](bug-deposit-before-its-address.md). The guide's program never credited what a new address was paid before its restart.
- [A node that dripped handovers held a client](bug-dripped-handovers.md). Each true handover came after 9 s, and no other node was asked.
- [A first statement of a month without blocks skipped all earlier rows](bug-empty-first-month-moved-the-bookmark.md). A new file of anchors now begins at the end of its first period, also if that has no block.
- [An empty list of handovers kept a client on the wrong connection](bug-empty-handovers-kept-a-connection.md). Behind a balancer of connections, all 32 tries for the handovers could go to one node that was cut off.
- [Requests whose time ended together each opened a connection](bug-ended-requests-opened-connections.md). On starved cores, one TypeScript client passed the shipped limit of 32 connections.
- [An endless timeout made the Rust client panic](bug-endless-timeout-panicked.md). `with_retry_timeout(Duration::MAX)` panicked at the first call.
- [The guide for an exchange stopped working after two weeks](bug-expired-exchange-guide.md). Once a chain's genesis had expired, every command of the guide failed, and a payment that was unsettled across a change of the set blocked its key.
- [An expired genesis was believed at height 0](bug-expired-genesis-at-height-0.md). The TypeScript client now checks the age of its trust for every answer about an account.
- [The TypeScript client did not report a node that hung, or a liar behind it](bug-faults-that-went-untold.md). When a later node answered first, `onFault` heard nothing of the others.
- [An earlier build refused the files of `kestrel send`](bug-files-after-a-rollback.md). The build of `59d6e77` failed with `unknown field` on a payment's file that this build wrote.
- [A cancel that had returned ended the key's next payment](bug-finished-cancel-ended-the-next-payment.md). If its target lapsed first, `cancel` succeeded and left its own bundle with the node.
- [A command ended if its first request failed](bug-first-request-not-retried.md). Behind a balancer with one dead node, some commands gave up at once.
- [Large reads and payrolls never got through a slow link](bug-fixed-sizes-on-a-slow-link.md). Each retry was as large as the request that had timed out.
- [A retired set could forge a deposit at any height](bug-forged-deposit.md). A quorum of retired keys could make both clients believe a made-up block of any height.
- [A node could draw a verified balance on the user's terminal](bug-forged-screen.md). The text of a node's error was printed as it came.
- [One reply froze the TypeScript client](bug-frozen-client.md). A false path of 1.5 MB held the client's thread for 9 to 12 s.
- [A node that said it was full held a payroll to a row a block](bug-full-node-throttled-a-payroll.md). One node's `mempool_full` shrank the window for all.
- [A gap in one node's history blocked a key](bug-gap-blocked-a-key.md). If one of its nodes lacked some old blocks for good, every later `kestrel send` of a key could fail.
- [The exchange's program called sound credits void after a refounding](bug-guide-never-got-past-a-refounding.md). Books that were begun on a first chain never got onto the next one, even if they ended at the very block that its genesis names.
- [A cancel missed rows after a signer had failed](bug-half-a-wave-was-cancelled.md). A payroll's file held only a part of a wave of successors, so its cancel took too few nonces, and a copy paid the other rows.
- [A halt on a set's last block hid all payments](bug-halt-at-a-handover.md). `transfer --home` and `balance --stale` failed while the next set had signed no block.
- [A client left its only healthy node unasked for 70 s](bug-healthy-node-left-unasked.md). A node that had once timed out stayed behind the others for 80 s, even when those were down.
- [The hint of `receipt --renew` emptied the receipt](bug-hint-emptied-a-receipt.md). On a terminal, `kestrel receipt` now suggests a file name that does not exist.
- [Honest nodes were blamed for a wrong clock](bug-honest-nodes-blamed-for-a-clock.md). `onFault` named every node whenever the newest block's time was 30 s off.
- [A huge body got a broken pipe, and no 413](bug-huge-body-broke-the-pipe.md). A client that sends its whole request before it reads never saw why it was refused.
- [Cut amounts were paid beside a column named `PayDate`](bug-joined-column-names.md). Under `Address,DueDate,Amount`, a row with `1,500` and no date was paid 500.
- [A stranger's junk kept saved payments from being settled](bug-junk-kept-saved-payments-open.md). The clients looked for a payment's block only once a node had taken the transfer, even if its nonce was long used.
- [A key file was taken for a list of addresses](bug-key-file-as-addresses.md). `kestrel watch --addresses-file` now refuses a key file, and no error advises correcting one.
- [`send` could not lock a key on NFS](bug-key-on-nfs-could-not-be-locked.md). If a key's lock is refused because the file is only open for reading, `send` opens it for appending and locks that.
- [Behind a balancer, a change of the set made honest nodes look like liars](bug-lagging-node-behind-a-balancer.md). The answer came from one node, and an empty list of handovers from another that was cut off.
- [One large block stopped `kestrel watch` on a slow link](bug-large-block-on-a-slow-link.md). Every attempt to download a block had 10 s, and began from nothing.
- [A shared account's steps succeeded next month, and paid nothing](bug-last-months-file-passed-for-this-months.md). `send --out` now exits with 4 if its file is already there and the nonce in it is used.
- [The newest rows were called all of their block](bug-last-rows-called-a-whole-block.md). `statement --last 50` said that none was missing in blocks that had 70.
- [Two limits on queries went to whoever came first](bug-limits-on-queries-by-arrival.md). One address could take all 256 fetches for batches, or all room for unstored paths.
- [An incomplete node fetched a list anew at each try](bug-list-fetched-at-each-try.md). Below its newest height, no try got further than the last.
- [A list of balances kept a part that retired keys had signed](bug-list-kept-a-forged-part.md). All three clients now read a list again if they learn of a new validator set while they read it.
- [A long list outlasted its height](bug-list-outlasted-its-height.md). `accounts` ended in `gone` if it took longer than nodes keep a state.
- [A name paid twice, since the lock was not the folder's own](bug-lock-lay-beside-the-folder.md). The lock of a folder of payments now lies inside it, and a command that cannot take it writes nothing there.
- [A very long `timeoutMs` ended every call at once](bug-long-timeout-ended-at-once.md). Timers overflow at 2^31 ms.
- [TypeScript left paid payments open behind nginx](bug-lookup-and-block-took-turns.md). Beside a cut-off node behind one URL, `send` timed out, or called the URL a liar.
- [Lookups that waited for headers held their turns](bug-lookups-held-their-turns.md). Four lookups of old transfers stalled their address's other long requests for 5 s.
- [A paid name paid again after its account was declared lost](bug-lost-account-paid-again.md). The payer took the sender's first nonce on the new chain as proof of what the old one had paid, but a lost account begins again at 0.
- [A key that had lost its folder paid its names again](bug-lost-folder-paid-its-names-again.md). `send --name` now exits with 4 if its folder was begun after the key's first payment, until the owner gives `--new-folder` once.
- [A payment that had lost its nonce stayed "may or may not be paid"](bug-lost-payment-stayed-in-doubt.md). On nodes that drop old blocks, `send --once FILE` could fail for good after a copy of the key took its nonce.
- [Retired keys could have a payment made twice](bug-made-up-rival.md). A retired set could show a block in which a transfer that nobody had signed took a payment's nonce.
- [Many calls at once timed out behind the shipped nginx](bug-many-calls-through-nginx.md). The TypeScript client opened hundreds of connections where the proxy allows 16 requests.
- [Reads for many coming heights crowded out a payment](bug-many-heights-crowded-a-payment.md). Through nginx, 250 calls that each waited for another height made a `send` beside them time out.
- [A month ended at another block at each new tip](bug-month-ended-at-many-blocks.md). With two clocks 40 s fast, up to 32 payments were in neither month's statement, or in both.
- [One new address could stop all of an exchange's credits](bug-new-address-stopped-all-credits.md). The guide's program now goes on if a new address's earlier deposits are in dropped blocks, and keeps watching an address that leaves its file.
- [On NFS, a retry paid a name again](bug-nfs-remembered-that-a-name-was-free.md). The payer opens a file's folder before each lookup in it, which makes NFS forget what it has cached.
- [The TypeScript client signed the nonce "10" as 16](bug-nonce-of-another-type.md). It checked the type of an amount, and not that of a nonce.
- [`kestrel send` said that nothing was sent, and left the payment for the next run to send](bug-nothing-was-sent-but-recorded.md). A save of the payment's record could fail after the file had changed.
- [With a wrong clock, the command asked only the node that was down](bug-old-answer-kept-a-client-on-a-dead-node.md). A true answer that looked old got its node a liar's penalty of 60 s.
- [Both clients fell back on an old answer of a retired set](bug-old-answer-of-a-retired-set.md). If no node had a recent answer, `account` returned the newest old one, and did not check again whether its signers had retired.
- [The command called a balance of any age verified](bug-old-balance.md). A node with no keys could repeat an old answer, and `kestrel balance` printed it as verified.
- [`kestrel transfer` called an old final payment not final](bug-old-final-transfer-called-not-final.md). It exited with 1 for a payment that was older than the node's index, and had been sent again.
- [One dropped block left every paid row of a payroll open](bug-one-dropped-block-left-all-rows-open.md). When the first row's block was gone, the command and `send_all` gave up all rows with used nonces.
- [One node's refusal ended `transfer` and a list of accounts](bug-one-no-behind-a-balancer.md). Only requests for blocks were repeated in case another node is behind the URL.
- [In TypeScript, one old payment left later paid ones open](bug-one-old-payment-left-the-rest-open.md). `sendAll` gave the first error to every payment whose nonce was used, without looking for any.
- [One reader took all that a node allows for queries](bug-one-reader-took-all-queries.md). Five limits on queries went to whoever came first.
- [Commands with one record and two copies of a key did not take turns](bug-one-record-two-locks.md). The record was locked only for a key that came through a pipe.
- [Ordinary files of addresses were refused](bug-ordinary-tables-were-refused.md). Lists and tables go through one reader, which tells them apart by their content.
- [One false poll held the TypeScript client's thread for seconds](bug-oversized-poll.md). The client hashed a poll of any size.
- [`nothing was sent` was said of a paid payroll](bug-paid-payroll-said-nothing-was-sent.md). A payroll that was run again could fail with `nothing was sent`, and print no row, although all were paid.
- [A killed `send` paid twice if another was waiting for the key](bug-paid-twice-beside-a-waiting-command.md). A payment was recorded for sending before its id was printed.
- [`send --once` paid twice through a symbolic link](bug-paid-twice-through-a-link.md). When a payment had lost its nonce, the command replaced the link and not the file.
- [Parked payments kept out the one that funds them](bug-parked-payments-kept-their-places.md). Calls of the TypeScript client keep their places at a crowded proxy only while some call ends now and then.
- [A proxy's password was printed](bug-password-in-warnings.md). With a URL such as `https://bob:secret@host`, warnings and errors showed the password.
- [One paused node behind a balancer timed out most payments](bug-paused-node-behind-a-balancer.md). Through nginx with one of three nodes paused, 81 of 100 payments of the TypeScript client timed out.
- [One old answer left a payment that nobody could settle](bug-payment-on-an-old-nonce.md). A payment could be signed on an answer of any age, if no other node had a newer one just then.
- [An open payment could not be settled once its set had expired](bug-payment-outlived-its-set.md). Both clients now prove a payment's block by the headers from the newest set, so a payment of any age is settled from today's checkpoint.
- [A payment that waited longer than the history could not be proven](bug-payment-that-outwaited-the-history.md). Both clients gave up at the first block that was gone, although a later block held the payment.
- [Both programs for an exchange booked payments to oneself wrongly](bug-payments-to-oneself-in-the-books.md). One credited a cancel as a deposit of 1.
- [A payroll's references lost quotation marks, and its splits were merged](bug-payroll-changed-its-texts.md). `"Blue" lot "7"` was sent as `Blue" lot "7`.
- [A payroll that was cut within a quoted reference was paid](bug-payroll-cut-within-quotation-marks.md). `CUST-4711` was sent as `CUST-47`.
- [Six kinds of payroll were paid without their references](bug-payroll-paid-without-its-references.md). The command succeeded with no warning.
- [A payment that was proven paid became "may or may not be paid"](bug-proven-payment-forgotten.md). Only `send --once` wrote the outcome beside its file.
- [Through nginx, all 32 tries reached the same pruned node](bug-proxy-hid-a-closed-connection.md). A node closes the connection after `gone`, but that holds for one hop.
- [The Python client showed a password that had `€`](bug-python-showed-a-password.md). With a login in a node's URL, a password outside Latin-1 went into an error's text, and one with `ä` was refused by the proxy.
- [A lone quotation mark dropped a row of a table](bug-quotation-mark-dropped-a-row.md). The CSV reader trimmed away the line end by which a swallowed row is recognised.
- [Stray quotation marks swallowed a row with a mistyped address](bug-quotation-marks-hid-a-mistyped-row.md). A row of several lines is refused if two of its lines look like rows, whether or not their addresses parse.
- [An older copy of a file of `385e602` paid a second time](bug-random-successor-paid-twice.md). A `--once` file that an earlier release began is no longer signed anew once an equal payment has used its nonce or a later one.
- [Reads held up the same address's batches](bug-reads-held-up-batches.md). Beside 100 readers of long lists, a payroll was never sent.
- [The TypeScript client took a receipt from a set that it knew to be retired](bug-receipt-from-a-retired-set.md). Once `send` asked several nodes at a time, an answer could arrive after the client had learnt that its signers had retired.
- [A refounding paid a file that had rightly been refused](bug-refounding-paid-a-doubted-file.md). A file of `385e602` that had lost its nonce to an equal payment was refused on its own chain, and made anew on the next.
- [A refused page stayed in a statement](bug-refused-page-stayed-in-a-statement.md). If a liar's URL was listed twice, `kestrel statement` printed each deposit twice, as proven.
- [A payment that had been refused was paid by the key's next command](bug-refused-successor-was-saved-as-open.md). A successor was saved as open although it was never allowed to be sent.
- [A replayed answer had a funded payment refused](bug-replayed-balance-refused-a-payment.md). Both clients refused a payment for lack of funds on one node's answer, which could be 30 s old.
- [A reply that stopped in the middle froze the TypeScript client](bug-reply-that-stalls.md). The client's timeout did not reach the body of a reply.
- [One reply made a client take gigabytes](bug-reply-took-gigabytes.md). A reply of 41 MB of nested lists took 2.5 GB to parse.
- [`--resume` gave the receipt of an equal payment](bug-resume-of-an-equal-payment.md). An error about a payment of `--once` advised `kestrel send --resume ID`, which could call it paid although only an equal payment was.
- [The manual's loop retried errors that no retry can mend](bug-retry-loop-never-ended.md). A wrong total or a wrong PIN exited with 1, "run it again".
- [A payment stayed in doubt although the block that used its nonce was kept](bug-rival-beyond-the-newest-blocks.md). Past a dropped block, the clients read only the newest 256.
- [A month that was still running was called complete](bug-running-month-called-whole.md). A job whose clock was 3 s fast left three payments in neither month's statement.
- [A saved payroll was sent without the funds for all rows](bug-saved-payroll-sent-without-funds.md). Funds were checked only when rows were signed.
- [`send` believed retired keys although its own files held their successors](bug-saved-set-was-ignored.md). A command that started from genesis took the founders' word that a payment was final, though the payment had been saved with a later set.
- [The search for one address held up all of an exchange's credits](bug-search-held-up-all-credits.md). The guide's program credited nobody while it read backwards for a new address, and began that anew after each kill.
- [The TypeScript client could never settle an old payment](bug-search-never-ends.md). `send` read all blocks since a payment was prepared under one timeout, and began again at each call.
- [Two kills made `kestrel send` pay twice](bug-second-kill-pays-twice.md). A command that finished the payment of a killed one recorded that before it said so.
- [What retired keys said of a later height outlasted the news of their handover](bug-signers-judged-by-height.md). Both clients told a retired set's answers from the next set's by their height, which a forger chooses.
- [One slow node used up a payment's time before any other had it](bug-slow-node-used-up-a-payments-time.md). The Rust client checked its deadline before it offered a payment to the other nodes.
- [A slow sender of too large a body lost its 413](bug-slow-sender-lost-its-413.md). The fix for unread bodies shortened the time in which a refused body may still arrive.
- [Amounts in the new spellings were cut or moved](bug-spelt-amounts-were-cut-or-moved.md). A payroll's `1,500.00` was paid as 500 if its row also lacked a cell.
- [The TypeScript client gave up a receipt on one node's word](bug-stale-nonce-on-one-nodes-word.md). For a transfer that the caller had numbered, `send` failed with `stale_nonce` if its first node could not find it.
- [A proxy that had stalled got a burst of dead connections](bug-stalled-proxy-got-a-burst-of-dead-connections.md). In TypeScript, a request that is given up now keeps its place until a later one is answered.
- [A stalled upload stopped everyone behind the same proxy](bug-stalled-upload-held-the-turn.md). A body took its address's turn before its first byte had come, and kept it for 10 s.
- [Statements that ran at once lost each other's anchors](bug-statements-at-once-lost-anchors.md). Of 276 credits, 30 never came and over 200 came again.
- [A client that read steadily was cut off](bug-steady-reader-was-cut-off.md). The node took a socket that was not writable for a client that read nothing.
- [A node that was stuck in the past kept a receipt back](bug-stuck-node-kept-a-receipt-back.md). The TypeScript client's `send` never got its receipt if one node gave only old answers and the honest one was slow.
- [A balancer that takes turns gave every submission to a node that was cut off](bug-submissions-in-step-with-a-balancer.md). Behind nginx with one good node and two cut-off ones, `send` never paid.
- [Two clients at one address flooded the proxy with refused requests](bug-two-clients-at-one-address.md). Each TypeScript client sent 12 requests at a time, where the shipped nginx allows an address 16.
- [Two clients fell into step at a balancer, and one always drew the cut-off node](bug-two-clients-fell-into-step.md). `proxies.test.ts` failed now and then, since `send` drew the cut-off node for 30 s on end.
- [The exchange's program credited Mary Smith and John Smith to "Smith"](bug-two-smiths-shared-their-credit.md). Deposits of 500, 70 and 1 gave `{"Smith": 571}`.
- [A payment that could not be printed was paid by the next command](bug-unprinted-payment.md). If `kestrel send` could not write to standard output, it failed without a word of its payment, and the key's next `send` paid it.
- [A huge body that no route read still got a broken pipe](bug-unread-body-broke-the-pipe.md). With a wrong content type or an unknown path, the sender of a huge body could not read its refusal.
- [An outcome that could not be written was forgotten](bug-unsaved-outcome.md). `send --once` ignored a failure to write the outcome into its file.
- [Reads that wait for a height held up payments](bug-waiting-reads-held-up-payments.md). At a proxy, the TypeScript client's requests now take turns by their route and the height that they wait for.
- [No client learnt a change of the set from a block](bug-watch-believed-the-set-whose-last-block-it-gave.md). All three clients now take a handover from any block or account proof that they verify.
- [A Rust client believed keys that its own watch had seen retire](bug-watch-kept-its-sets.md). A `Watch` learnt new validator sets, and the client that made it did not.
- [Three ways led past the check for a lost folder](bug-ways-past-the-check-for-a-lost-folder.md). With a key's folder of payments missing, a name was still paid again in two ways, and called "never paid" in a third.
- [A withdrawal to an address of small order was retried for ever](bug-withdrawal-that-loops.md). The guide's loop could not tell a hopeless withdrawal from one that may yet be paid.
- [With a wrong clock and hung nodes, a payment was never sent](bug-wrong-clock-kept-a-payment-unsent.md). The TypeScript client's `send` spent all of its time in search of a newer account.
- [Behind a balancer of connections, clients kept the wrong one](bug-wrong-connection-given-up.md). A 404 never ended a connection, and a 410 also ended the next one, which was good.
- [What a tester found in named payments and the poll rule](bugs-a-tester-found-in-paying.md). An independent tester (a model) confirmed ten faults in the new paying code.

## Replaced

- [An abandoned block settled a payment again](bug-abandoned-block-settled-a-payment.md). `send` noticed that its block was abandoned, searched anew, and took the same block from a node that still had it.
- [After an abandoned change of the set, watches took abandoned blocks beside a current node](bug-abandoned-handover-hides-the-head.md). If the abandoned blocks held a handover, `kestrel transfer` and watches learnt it from a node that still had them, and called an abandoned payment verified.
- [An abandoned history had a paid file paid again](bug-abandoned-head-reopened-a-paid-file.md). Beside a follower that had missed `--abandon-above`, a `--once` file that the new chain had paid was paid twice.
- [`send --once` called a payment final whose block was abandoned](bug-abandoned-payment-called-final.md). After `db restore --abandon-above`, a payer's file still spoke for a block that the chain had taken back.
- [The lower rows of an abandoned payroll were called paid](bug-abandoned-rows-were-called-paid.md). Once a payroll's newest block is shown to be abandoned, a lower one stands only if it is proven to.
- [An abandoned change of the set locked a key, and its payment was called paid](bug-abandoned-set-locked-a-key.md). The command failed on the saved validator set before it looked at the saved block, and its error said `was paid`.
- [The error for an abandoned set gave advice that did not work](bug-advice-for-an-abandoned-set.md). `send` said to pass a later `--checkpoint`, which gave the same error.
- [A balancer that goes by the path gave all questions to one node](bug-balancer-by-path-gave-one-word.md). Behind haproxy with `balance uri`, `send --once` called an abandoned payment final.
- [`1,500` was paid as 1](bug-comma-cut-an-amount.md). A row whose amount a comma may have cut or moved is refused, unless the header and the other rows clear it.
- [Copies of a file paid twice after blocks were abandoned](bug-copies-paid-twice-after-an-abandonment.md). The fix for abandoned payments sent a successor again, although the loss that allowed it was abandoned too.
- [A node that was down kept an earlier release's paid file in doubt](bug-dead-node-kept-an-old-file-in-doubt.md). Such a file failed as "may or may not be paid" if its block was dropped and any one URL was down.
- [An earlier release's `send` dropped the tickets](bug-earlier-release-dropped-tickets.md). After one payment by `441817a2` with the same key, `--resume TICKET` no longer knew a killed payment.
- [An equal payment replaced the record of an unproven one](bug-equal-payment-took-the-record.md). The record of a payment whose outcome is unproven now gives way only to a later nonce.
- [A check that failed halfway lifted a refusal](bug-failed-check-lifted-a-refusal.md). A watch that had refused an abandoned block on proof gave it later.
- [A payment whose file was gone was settled in silence](bug-fileless-payment-settled-in-silence.md). If the file of an unsettled `--once` payment is gone, the key's next `send` now stops once to say that the payment is paid, as it does for a payment that never had a file.
- [`send` took a hidden final block for an abandoned one](bug-hidden-block-taken-for-abandoned.md). A poll that ends below a payment's block does not prove that the chain has abandoned it, so `send` now waits for the chain to reach that height.
- [Three hung nodes kept a block unread](bug-hung-nodes-kept-a-block-unread.md). The TypeScript client's `block` and `sync` now wait 10 s for all the nodes that hang, and not 10 s for each.
- [A lagging node behind a balancer had all headers read](bug-lagging-node-voided-a-word.md). Beside a cut-off node behind the same URL, a paid `--once` file read every header since its block.
- [A liar that was alone for 20 s stopped a watch for good](bug-liars-word-stopped-a-watch.md). A TypeScript watch, and so the exchange's program, refused a true block until it was restarted.
- [The libraries gave a receipt from an abandoned block](bug-libraries-believed-an-abandoned-block.md). Both libraries now settle a payment only by a block to which headers lead down from a current answer.
- [A key's next command sent a successor whose loss was abandoned](bug-next-command-sent-a-void-successor.md). Only a command's own file was checked against the chain, and not what the key's record held open.
- [An earlier program's books passed for covering a new address](bug-old-books-covered-new-addresses.md). The exchange's program never credited the earlier deposits of an address that was added just before its first run on the books of `441817a2`.
- [An earlier release's paid file needed its block](bug-old-file-needed-its-block.md). Such a file is now confirmed by the header alone if its payments were all that the block held.
- [`send --resume ID` gave one receipt to two callers](bug-one-receipt-for-two-callers.md). After two kills, a caller whose payment was never sent got the receipt of an equal one.
- [One URL showed the head of one history, and vouched for a block of another](bug-one-url-vouched-for-two-histories.md). Behind nginx, `send --once` called an abandoned payment final, with honest nodes only.
- [A payment that was signed at an abandoned height locked its key](bug-open-payment-at-an-abandoned-height.md). An open payment kept a height of the abandoned history, so the search for it began above its block.
- [A payroll whose fields were all quoted was refused](bug-quoted-payroll-was-refused.md). The error advised quoting the fields.
- [A key's record vouched for a nonce whose block was abandoned](bug-record-vouched-for-an-abandoned-nonce.md). A successor skips the nonces that the record saw go to other payments, and nothing checked that those still stood.
- [A refusal passed for proof that a block still stands](bug-refusal-passed-for-a-standing-block.md). `send` now follows headers down from a current block to see whether a saved one stands, and takes no silence for a yes.
- [A refused shortcut ended the walk through the headers](bug-refused-word-ended-the-walk.md). Behind a round-robin nginx with one cut-off node, a paid `--once` file that was 520 blocks old was not confirmed.
- [A restart hid abandoned blocks from an exchange](bug-restart-hid-a-fork-from-the-books.md). After `--abandon-above`, the guide's program ended once, was restarted, and credited a deposit a second time.
- [The exchange credited a deposit twice after a rollback of its program](bug-rollback-credited-twice.md). A customer who was added while the program of `441817a2` ran again was credited 140 for 70.
- [The libraries could not settle a payment below the height at which it was signed](bug-signed-at-an-abandoned-height.md). After `--abandon-above`, a saved payment that was sent again could become final below its `unusedAt`, and every call left it `open`.
- [A column of signs or dates passed for one of numbers](bug-signs-and-dates-passed-for-numbers.md). `1,500` was paid as 1 or as 500 beside a column of `€`, of dates, or of words that are not in UTF-8.
- [The spellings of a height missed one of four nodes](bug-spellings-missed-one-of-four-nodes.md). Behind haproxy's `balance uri` with one good node of four, abandoned payments passed for final, and some old blocks could not be read.
- [A successor can pay twice after blocks are abandoned](bug-successors-outlive-an-abandonment.md). The first of these three cases is open.
- [A watch went by a head from before the abandonment](bug-watch-kept-an-abandoned-head.md). For a minute, a watch that was behind refused true blocks and printed an abandoned payment, beside a current node.
- [Behind a balancer that goes by the path, a watch waited for good](bug-watch-stuck-behind-a-balancer-by-path.md). Each repeat of a request for a block had the same path, and so met the same bad node.
- [Watches and `kestrel transfer` took abandoned blocks](bug-watches-took-abandoned-blocks.md). Beside a cut-off follower with the old history, the exchange's program credited 70 to an address that held nothing.
