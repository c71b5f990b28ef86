# bridge-126: a template's private transactions went to the relays unasked

**Fixed.** **Found by** two model testers apart.

**How it showed.** With `no_send_templates = true` in `--config`, all 50 transactions reached both relays. They also did by default, unlike
in 0.4.0. Apart from that, `history` in the file beside `--from` on the command line was refused.

**Cause.** The flag was declared negated, and the file's reader skipped the negation. The command line replaced only a key of the same name.

**Fix.** They leave only with `--send-templates` or `--send-all-transactions`. `--no-send-templates` is a plain flag, and keeps them from
the latter. The command line also replaces a key that is another way to set the same thing. Other conflicts stay errors, since `--bind`
would otherwise turn off a file's proxy.

**Cost.** Without the flag, a pool's unannounced transactions are uploaded with its block.

**Test.** `ConfigFile.*`, which parses every flag of every command both ways, and `Cases.template_transactions_go_ahead`.
