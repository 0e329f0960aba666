# `init --key --host` advertised a port on which it did not listen

**The founder's ports are now chosen before the advertised address is made.**

**How it showed.** An independent tester (a model) made a standby for a founder whose state port is not 9002. It listened on the founder's
port and advertised 9002, which a rotation of the key then put into the set.

**Cause.** The ports of genesis were applied after the rest of the settings, and only to those for listening. The fix costs nothing.

**Test.** `a_founders_standby_advertises_the_port_on_which_it_listens`.
