/* Notices a call that moves a generator on which the top level seeded.

   Packages make unique ids, or more random numbers, from one that they draw as they load. Every draft begins from that same
   state, so all calls would get the same id. A file is *seeded* if its code drew a random number at the top level, or had another
   file draw one. A call in which such a file's code changes the top level must have an engine, and so a seed, to itself. An app may hand its own number
   to any package, so if one of its files is seeded, every change counts. */

struct SeededFile {
    struct SeededFile *next;
    JSAtom atom;
    const char *name;
    bool is_apps_own;
};

/* That of the innermost function which is no built-in. */
static JSAtom running_file(JSRuntime *rt) {
    for (JSStackFrame *frame = rt->current_stack_frame; frame; frame = frame->prev_frame) {
        if (code_of(frame))
            return code_of(frame)->filename;
    }
    return JS_ATOM_NULL;
}

static struct SeededFile *find_seeded(JSRuntime *rt, JSAtom atom) {
    struct SeededFile *file = rt->extras.seeded_files;
    while (file && file->atom != atom && !file->is_apps_own)
        file = file->next;
    return file;
}

static int note_seeded(JSContext *ctx, JSAtom atom) {
    if (atom == JS_ATOM_NULL || find_seeded(ctx->rt, atom))
        return 0;
    const char *name = JS_AtomToCString(ctx, atom);
    struct SeededFile *file = name ? js_malloc(ctx, sizeof(*file)) : NULL;
    if (!file)
        return -1;
    *file = (struct SeededFile){ctx->rt->extras.seeded_files, JS_DupAtom(ctx, atom), name, !strstr(name, "node_modules/")};
    ctx->rt->extras.seeded_files = file;
    return 0;
}

/* The number may be handed back to any caller, as far as the file that is loading. */
int hence_note_draw(JSContext *ctx) {
    for (JSStackFrame *frame = ctx->rt->current_stack_frame; frame && !IS_SEALED(ctx); frame = frame->prev_frame) {
        JSFunctionBytecode *code = code_of(frame);
        if (!code)
            continue;
        if (file_contains(ctx, code, "?require"))
            break;
        if (note_seeded(ctx, code->filename))
            return -1;
        if (is_top_level(ctx, JS_VALUE_GET_OBJ(frame->cur_func)))
            break;
    }
    return 0;
}

static void note_use_of_seed(JSRuntime *rt, JSAtom running) {
    struct SeededFile *file = find_seeded(rt, running);
    if (file)
        rt->extras.used_seed = file->name;
}

/* The name of the last file whose seed may have been used, until it is cleared. */
const char **hence_used_seed(JSRuntime *rt) {
    return &rt->extras.used_seed;
}
