/* A file is *seeded* if its code drew a random number at the top level, or had another file draw one. Whatever such a file changes
   may be a generator. An app may hand its own number to any package, so if one of its files is seeded, all are. */

struct SeededFile {
    struct SeededFile *next;
    JSAtom atom;
    bool is_apps_own;
};

static bool is_seeded(JSRuntime *rt, JSAtom atom) {
    struct SeededFile *file = rt->extras.seeded_files;
    while (file && file->atom != atom && !file->is_apps_own)
        file = file->next;
    return file;
}

/* The number may be handed back to any caller, as far as the file that is loading. */
int hence_note_draw(JSContext *ctx) {
    for (JSStackFrame *frame = ctx->rt->current_stack_frame; frame && !IS_SEALED(ctx); frame = frame->prev_frame) {
        JSFunctionBytecode *code = code_of(frame);
        if (!code)
            continue;
        if (file_contains(ctx, code, "?require"))
            break;
        if (!is_seeded(ctx->rt, code->filename) && !file_contains(ctx, code, "hence?")) {
            struct SeededFile *file = js_malloc(ctx, sizeof(*file));
            if (!file)
                return -1;
            bool is_apps_own = !file_contains(ctx, code, "node_modules/");
            *file = (struct SeededFile){ctx->rt->extras.seeded_files, JS_DupAtom(ctx, code->filename), is_apps_own};
            ctx->rt->extras.seeded_files = file;
        }
        if (is_top_level(ctx, JS_VALUE_GET_OBJ(frame->cur_func)))
            break;
    }
    return 0;
}

/* Whether a seeded file made any change in the draft that is in place. */
bool hence_may_use_seed(JSContext *ctx) {
    for (uint32_t index = 0; index < ctx->rt->extras.draft.count; index++) {
        struct Change *change = &ctx->rt->extras.draft.changes[index];
        if (!is_of_pattern(change) && is_seeded(ctx->rt, change->file))
            return true;
    }
    return false;
}
