/* A call may not change the top level. Its change would end with it, so a counter there would give every call the same id.

   `drafts.c` brings each write to `judge`. It stands if its code is trusted with things of that owner, and otherwise raises a
   doubt, for `doubts.c`. `owners.c` says whose a thing is, and `fixed.rs` which code is trusted. No package may change what the
   app holds. */

/* In `fixed.rs`. */
struct Trust hence_trust(const char *allowed, const char *file, const char *function);
struct Trust hence_trust_with_variable(const char *file, const char *variable);

/* `lines` are for `hence_trust`, and must outlive the engine. */
void hence_allow(JSRuntime *rt, const char *lines) {
    rt->extras.allowed = lines;
}

static no_inline struct Trust ask_trust(JSContext *ctx, JSStackFrame *frame) {
    char file[1024], name[64];
    JSValue named = frame ? peek(JS_VALUE_GET_OBJ(frame->cur_func), JS_ATOM_name) : JS_UNDEFINED;
    const char *text = JS_IsString(named) ? JS_ToCString(ctx, named) : NULL;
    snprintf(name, sizeof(name), "%s", text ?: "");
    JS_FreeCString(ctx, text);
    JSAtom assigned = frame ? code_of(frame)->author.assigned_name : JS_ATOM_NULL;
    return hence_trust(ctx->rt->extras.allowed ?: "", file_named(ctx, frame ? code_of(frame)->filename : JS_ATOM_NULL, file),
                       assigned ? JS_AtomGetStr(ctx, name, sizeof(name), assigned) : name);
}

static INLINE struct Trust trust_of(JSContext *ctx, JSStackFrame *frame) {
    JSFunctionBytecode *code = code_of(frame);
    if (!code->author.has_trust)
        code->author.trust = ask_trust(ctx, frame), code->author.has_trust = true;
    return code->author.trust;
}

/* The owners whose things the list lets the code at `writer` change, given the functions of its package that it is within. */
static uint8_t reviewed_owners(JSContext *ctx, JSStackFrame *writer) {
    uint8_t package = code_of(writer)->author.package;
    uint8_t by_default = trust_of(ctx, writer).by_default, named = 0;
    if (!trust_of(ctx, writer).depends_on_callers)
        return by_default;
    /* A bit for each of the frames, with the outermost as the lowest. */
    uint64_t excepted = 0, sparing = 0;
    for (JSStackFrame *frame = writer; frame && code_of(frame)->author.package == package; frame = authored(frame->prev_frame)) {
        struct Trust trust = trust_of(ctx, frame);
        if (trust.is_barred)
            return named;
        named |= trust.within;
        excepted = excepted << 1 | (trust.is_listed && !trust.within);
        sparing = sparing << 1 | trust.spares_instances;
    }
    /* A package may call its own setters to set itself up on first use. The app calls one directly, or through one wrapper. */
    if (by_default)
        return named | (excepted & 3 ? 0 : sparing & 3 ? by_default & ~(1 << INSTANCE) : by_default);
    return excepted ? 0 : named;
}

static struct Trust trust_with_variable(JSContext *ctx, JSStackFrame *writer, JSVarRef *variable) {
    JSFunctionBytecode *code = code_of(writer);
    char file[1024], name[64];
    for (int index = 0; index < code->closure_var_count; index++) {
        if (JS_VALUE_GET_OBJ(writer->cur_func)->u.func.var_refs[index] == variable)
            return hence_trust_with_variable(file_named(ctx, code->filename, file), JS_AtomGetStr(ctx, name, sizeof(name), code->closure_var[index].var_name));
    }
    return (struct Trust){0};
}

/* Whether a package's module is running, and nothing of the app's within it. */
static bool is_package_setting_up(JSStackFrame *frame) {
    while (frame && code_of(frame)->author.package && !code_of(frame)->author.begins_load)
        frame = authored(frame->prev_frame);
    return frame && code_of(frame)->author.package;
}

static bool is_lazy_built_in(JSContext *ctx, JSStackFrame *frame) {
    return code_of(frame) && code_of(frame)->author.is_neutral && trust_of(ctx, frame).is_listed;
}

/* A package may fill in what others have made for it, as it does a grammar. It may not count in that, nor use up an iterator. */
static bool may_change_gift(JSContext *ctx, JSStackFrame *writer, int kind, JSObject *gift) {
    if (kind == OF_PROPERTIES && gift->class_id != JS_CLASS_REGEXP && !trust_of(ctx, writer).may_renumber)
        doubt_numbers(ctx, gift, code_of(writer)->filename);
    return kind != OF_INSIDE || (gift->class_id >= JS_CLASS_MAP && gift->class_id <= JS_CLASS_WEAKSET);
}

static enum Verdict { STANDS_FOR_ALL, STANDS, DOUBTED, REFUSED } verdict_on(JSContext *ctx, JSStackFrame *writer, int kind, void *thing) {
    struct Origin origin = ORIGIN(thing);
    uint8_t owner = 1 << origin.owner;
    struct Trust trust = writer ? trust_of(ctx, writer) : ask_trust(ctx, NULL);
    if (trust.by_app & owner || !writer)
        return trust.by_app & owner ? STANDS : DOUBTED;
    struct Author author = code_of(writer)->author;
    bool is_loading = ctx->rt->extras.draft.is_loading;
    if (is_loading && (author.is_loader || (origin.owner == PACKAGE && is_package_setting_up(writer))))
        return STANDS;
    if (origin.is_kept)
        return author.package && author.package == (origin.package ?: origin.given_to) ? STANDS : DOUBTED;
    if (author.package && author.package == origin.given_to)
        owner = 1 << origin.given_owner;
    else if (!author.package || author.package != origin.package)
        return DOUBTED;
    if (is_loading && trust.in_loads & owner)
        return STANDS;
    bool stands = (reviewed_owners(ctx, writer) | (kind == OF_VARIABLE || js_class_has_bytecode(((JSObject *)thing)->class_id) ? 0 : trust.with_objects)) & owner;
    if (stands && author.package != origin.package)
        stands = may_change_gift(ctx, writer, kind, thing);
    if (kind != OF_VARIABLE || (stands && !trust.bars_variables))
        return stands ? STANDS : DOUBTED;
    struct Trust by_name = trust_with_variable(ctx, writer, thing);
    if (by_name.is_listed)
        return by_name.within & owner ? STANDS_FOR_ALL : by_name.within ? DOUBTED : REFUSED;
    return stands ? STANDS : DOUBTED;
}

static bool is_only_left_in(JSContext *ctx, JSStackFrame *writer, int kind, void *thing) {
    return kind == OF_VARIABLE && trust_of(ctx, writer).leaves_in_variables && trust_with_variable(ctx, writer, thing).leaves_in_variables;
}

/* A thing stays guarded after a write that stands, as other code may write next. That is not needed for a variable that all the
   code which can reach it may write, nor for a buffer, as a package's scratch space keeps no count. */
static void judge(JSContext *ctx, int kind, void *thing) {
    bool is_loading = ctx->rt->extras.draft.is_loading;
    JSStackFrame *frame = ctx->rt->current_stack_frame;
    if (is_loading && ORIGIN(thing).is_late)
        return;
    if (is_lazy_built_in(ctx, frame))
        return is_loading ? (void)0 : note_keeping(ctx, frame, thing);
    JSStackFrame *writer = authored(frame);
    enum Verdict verdict = verdict_on(ctx, writer, kind, thing);
    if (verdict >= DOUBTED)
        return raise_doubt(ctx, kind, thing, writer ? code_of(writer)->filename : JS_ATOM_empty_string, verdict == REFUSED);
    if (writer && kind != OF_BYTES && !is_loading && !is_only_left_in(ctx, writer, kind, thing))
        note_keeping(ctx, writer, thing);
    bool is_free = kind == OF_BYTES || verdict == STANDS_FOR_ALL || (kind == OF_VARIABLE && writer && !trust_of(ctx, writer).depends_on_callers);
    if (is_free && !is_loading)
        set_guard(kind, thing, false);
}
