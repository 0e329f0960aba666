# Five strangers stopped a follower's download of old blocks

Five followers that sent junk in turn kept a follower from ever asking a validator for old blocks. Now no peer is asked
twice for the same blocks, and after a false, late or short reply the validators are asked first.

## How it showed

The audit of `59d6e77` reports that 40 blocks did not come in 90 s, with an honest validator connected. Each liar
answered after 2.7 s, just before another peer would have been asked.

## The cause

A follower always asked followers first, to spare the validators, and forgave a lie after 10 s. So one of five liars was
always first in line.

## The fix

A peer that has lied about some blocks is not asked for those again, and the next request for them goes to a validator.
In the background, a peer whose reply was false, took over 1.5 s, or had fewer blocks than fit is also asked last for
two minutes, during which validators come first (`chain/history/sources.rs`). So a peer that sends one true block at a
time gains nothing either.

## What it costs

One bad or slow follower moves its peers' downloads of old blocks to the validators. Each of those still serves at most
4 MiB of history a second to all strangers together.

## The tests

`followers_that_lie_in_turn_do_not_keep_a_follower_from_the_validators`. No test has peers that are only slow or short.
