# A founder's home could lack its accounts

**`kestrel init` now writes `config.toml` last, once the accounts are in place and synced.** Before, a power cut just after it had
succeeded, or a kill late in it, left a home that passed for whole and had no accounts.

**How it showed.** On ext4, shut down without a flush after `init --accounts-file` had ended with 0, `data/state` was gone in three of
three runs. The accounts lay in a hidden scratch folder. A second `init` said to start that node.

**Who found it.** A tester of the operator's tools, on `d659a5b`.

**The cause.** The command made the key, the genesis and the configuration durable first. It moved the state into place last, and
synced no folder after that.

**The fix.** It moves the state, syncs `data/` and the home, and only then renames the configuration into place. A run that is cut short
leaves no `config.toml`, so no node can run there. Its scratch folder is now in plain sight, as `unfinished-init-*`. If the home
has no `config.toml`, remove it and run the command again. If it has one, it is whole, and a scratch folder that is left can go. The cost is a few more syncs.

**The test** is `a_founder_has_a_home_only_once_its_accounts_are_on_the_disk`, in `crates/cli/tests/cli/init_cut.rs`. It kills the
command at each sync and rename, and checks their order.
