# An import that `tsconfig.json` mapped to a file got a package

**How it showed.** An independent test set `baseUrl`, and imported `MAX_LENGTH` from `"constants"`, meaning the app's `constants.ts`. A CommonJS package of that name was installed.
The app passed `tsc` and was deployed, `MAX_LENGTH` was undefined, and no text was too long.

**The cause.** The bundler does not follow `paths` or `baseUrl`, and did not look at them.

**The fix.** It refuses an import that they map to source, and names both. Following them would change which code runs in an app that was written for Node, which ignores them.
A mapping to types alone, to `node_modules`, or to the source of the very package that is installed under that name is allowed.

**The test** is `a_name_that_tsconfig_maps_to_a_file_is_not_taken_for_a_package`.

**The cost.** Such an app must use a relative path.

**An independent check** broke the first form of this. It took a `config.json` for the source of `"config"`, and made a `require` of such a name throw an error that could be caught, so an installed package
passed for absent. Now only TypeScript's imports are checked, and an `import()` too fails the deploy. The test is `only_what_tsc_would_map_is_refused_for_a_mapping`.

An independent test attacked both forms of the fix on real processes.
