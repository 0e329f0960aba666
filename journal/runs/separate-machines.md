# Two questions for separate machines

- **Decision.** We borrow many machines only for two questions that one machine cannot answer.
- **Main figure.** None yet.
- **Status.** Current.

## The questions

One machine of 32 cores holds four validators of the real size, with the joiner's files in memory. The model of a large set
leaves out disks, and nearly all of the joiners' traffic. That leaves open:

1. **Does a joiner that fills a real disk vote on time on large blocks, and do its servers?** The smallest set with collectors,
   relays and an exact quorum has 22 validators, of which 7 are blank. They need 88 cores and 350 GB of memory. The scenarios are `herd-22-*`.
2. **Do 99 real joiners slow 201 servers?** That takes all 300, in `herd-300-real-size` and `herd-300-outages`.
