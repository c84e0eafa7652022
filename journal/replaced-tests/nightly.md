# Tests that changed with signatures and screening

Checked by an independent test of nightly hunts. No case that had to fail passes.

| tests | change | verdict |
|---|---|---|
| `verdicts::different_deaths_…` | a function in place of an address | As strict. All six must still differ |
| `verdicts`, `ends_wrappers`, and `reports` for C, Java and Python | a function or a statement in place of a line | As strict |
| `reports::rust` | `fail.rs:N:` in place of the line | As strict for a signature, which has no line now. The messages still tell the cases apart |
| `histories::the_search_agrees_with_trying_every_order` | one violation or more, in place of one | As strict. No other kind is allowed, and no name twice |
| `docs::every_command_on_every_page_…` | `known` has subcommands | Stricter |
| `filling::what_only_a_pack_does_…`, first half | adds `--rerun-percent 0`, and a case without | Stricter |
| the same, second half | the screen's exit may be listed as unconfirmed | It had stopped reading stderr, and looked only at a result's first failure. Both are restored |
| the known bug `screen-hides-wild-pointer` | adds `--rerun-percent 0` | Right: its seed is now checked, and the bug is left for seeds outside the sample |
| `room.c` | a second commit before the count | As strict. Both sides make the same calls, and each count is still compared |
| `examples` | three tests for each example | As strict: the same commands and expectations |

The four expectations that this test changed itself (`reports::go`, the test in `place.rs`, the screen's JUnit case and `filling`), and the hint that `host_figures` now forgets, were read by somebody who didn't write them. Each is as strict as before, or stricter.
