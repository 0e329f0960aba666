# `kestrel wait` could judge another node than the home's

**With `KESTREL_API` and `KESTREL_HOME` both set, a recipe waited for one node and wiped another.** The condition must now hold on both.

**How it showed.** An independent tester (a model) read it in the code, and a test then showed it.

**Cause.** The variable for the API wins over the home, as suits payments.

**Fix.** Both nodes are waited for. Preferring the home would misjudge `KESTREL_API=URL kestrel wait`, and refusing would break scripts in which both name one node.

**Test.** `a_wait_goes_by_the_node_of_the_home_too_if_the_environment_names_another` fails on the earlier build.
