# Leads from the independent tests of access control

Those with their own file are bug-access-lead-*.md. The test of the console left none.

| Lead | Verdict | Checked |
|---|---|---|
| `add-user ' '` writes a file that nothing can read. | Fixed: a command parses the text before it writes it. | Run: `UsersFileTest.neverWritesAFileThatItCannotRead` |
| A command replaces a symbolic link, so its target keeps a removed user. | Fixed: it replaces the target. | Run: `UsersFileTest.changesTheTargetOfASymbolicLink` |
| The reason of a restart repeats an error about a hidden row. | Reasons are hidden for queries of granted views. | Read only |
| With over 100 parameters, the analyzed text differs from the audited one. | It uses the lexer that access-9 corrected. | Read only |
| A grant is revoked during a takeover. | The new attempt and each read of the result check the grants. | Read only |
