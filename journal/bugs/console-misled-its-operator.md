# The console misled its operator

**Found by** an independent test that built a marketplace, and used the console in Chromium.

| How it showed | The cause | The fix |
|---|---|---|
| A reload locked the operator out | `sessionStorage.key = …` met the method `Storage.key`, and stored nothing | `setItem` and `getItem` |
| A set of 130 showed as a whole array of 100, and so did a family's ids | The server dropped `has_more` | It sends that, and the page says so |
| Every node stayed green after the page's own node had died | A failed status changed only the header | The page shows nothing but the failure, also if no status has come for 10 s |
| The header listed a dead gateway as serving, as `hence status` did | Both printed the list for programs, which has every gateway | People are shown the live ones |
| An earlier success stayed on show while a call hung, and a double click wrote twice | The form had no state for a call under way | It says that it is waiting, and takes nothing more meanwhile |
| Errors advised `--internal` or `--user` | The form offered internal functions and routes, which it cannot call | It offers only what it can call, and requires a user where one is needed |

**The tests** are in `console/test/console.test.mjs`.
