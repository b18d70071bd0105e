# A command that hung on a cut-off machine was carried out after later ones

**How it showed.** A tester cut a machine off just as `weir set retention 5s` reached it. The command hung, was interrupted, and was run again. Then came `weir set retention 30days`.
When the links came back, the first request was carried out, and the log was deleted. In the same way `weir savepoint delete` took a newer savepoint of that name.

**Cause.** The console cancels the work of a caller who leaves, but a machine that is cut off does not hear of that. Nothing told the catalog when a request had been made.

**Fix.** Before it sends a change, a command takes an *intent* (`/api/begin`): a random id, and the id of the last intent that reached the catalog. Where every command is applied (`submit` in `catalog/src/changes.rs`), one with an intent
is refused unless the last is still that one, or itself. So its own tries get through, and a later command counts even if it found nothing to change. This covers settings, the plan, upgrades and savepoints.
Ending the machine's session would not have done, since the session may begin only after the links are back.

**Test.** `cli/tests/operate/late.rs` holds requests up between the command and the console.
The pretended machine in `a_change_whose_answer_is_lost_is_not_said_to_have_failed` died at the first `POST`. It now answers `/api/begin`, and dies at the change as before.

**Cost.** One more request for each change, and two more lines in the machine's log. The catalog and the voters' messages change, within the journal's 7 and WME8.
Of two commands at once, the one that is overtaken starts over by itself in its first 3 s. After that it says that nothing was changed, and has to be run again. So may an upgrade, if another change is made while its program is checked.

**Left.** A request to the HTTP API that does not come from `weir` has no intent. It overtakes others, but is itself never too late.
A command that hangs before it has its intent, and is left running, makes its change when it gets through, and says so.

**Attack.** A tester cut a machine off just as `weir set retention 5s` or `weir savepoint delete` reached it. The later command stood every time, where the build before lost the log. Stale requests were refused even after every process was killed.
All kinds of change worked on open and secured clusters, and 184 commands of two operators under kills and pauses all succeeded. An upgrade was refused while savepoints were taken every second. The changed test was judged as strict.
