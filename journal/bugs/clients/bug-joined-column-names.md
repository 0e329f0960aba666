# Cut amounts were paid beside a column named `PayDate`

**Under `Address,DueDate,Amount`, a row with `1,500` and no date was paid 500.** A name now counts as that of dates or currencies wherever it holds the word.

**Who found it.** An independent tester (a model).

**Cause.** To spare `mandate`, an earlier fix had asked for a whole word.

**Fix.** Only `mandate` and `candidate` are exempt. Splitting at capitals would have missed `paydate`.

**Test.** Three cases of `an_amount_that_a_comma_may_have_cut_or_moved_is_refused`.
