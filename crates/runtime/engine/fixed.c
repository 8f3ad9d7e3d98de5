/* A call may not change the top level. Its change would end with it, so a counter there would give every call the same id.

   `drafts.c` brings each first write to `judge`, and the call fails unless a trusted package made it. `fixed.rs` says which those
   are. A package that is trusted by default may still not change the app's own data. */

/* A variable of the app's, or data that one leads to. */
struct Owned {
    void *thing;
    JSAtom variable;
    /* A package made it, or what leads to it, and only the app holds it: a schema, a date or a generator, say. */
    bool is_instance;
};

static int compare_owned(const void *a, const void *b) {
    return (*(uintptr_t *)a > *(uintptr_t *)b) - (*(uintptr_t *)a < *(uintptr_t *)b);
}

/* Built-ins and `eval`'s code act for whoever called them. */
static bool is_neutral(const char *file) {
    return !*file || *file == '<' || !strncmp(file, "hence?", 6) || !strncmp(file, "node_modules/(", 14);
}

/* The name of the code's file, from its last `node_modules/` on. */
static const char *file_of(JSContext *ctx, JSFunctionBytecode *code, char buffer[static 1024]) {
    const char *file = code && code->filename ? JS_AtomGetStr(ctx, buffer, 1024, code->filename) : "";
    for (const char *inner; *file && (inner = strstr(file + 1, "node_modules/"));)
        file = inner;
    return file;
}

static bool is_apps_function(JSContext *ctx, JSValueConst value) {
    char buffer[1024];
    const char *file = file_of(ctx, JS_GetFunctionBytecode(value), buffer);
    return !is_neutral(file) && strncmp(file, "node_modules/", 13);
}

/* Plain data, or an instance of one of the app's classes. */
static bool is_apps_data(JSContext *ctx, JSObject *object) {
    int class = object->class_id;
    JSObject *prototype = object->shape->proto;
    if (class == JS_CLASS_OBJECT)
        return !is_object(ctx->global_obj, object) &&
               (!prototype || is_object(ctx->class_proto[class], prototype) || is_apps_function(ctx, peek(prototype, JS_ATOM_constructor)));
    return class == JS_CLASS_ARRAY || class == JS_CLASS_DATE || class == JS_CLASS_REGEXP ||
           (class >= JS_CLASS_ARRAY_BUFFER && class <= JS_CLASS_DATAVIEW) || (class >= JS_CLASS_MAP && class <= JS_CLASS_WEAKSET) ||
           is_apps_function(ctx, JS_MKPTR(JS_TAG_OBJECT, object));
}

/* Until the seal sets it on everything, `IS_GUARDED` marks what the searches have seen. */
static _Thread_local struct Search {
    DynBuf *found;
    JSAtom variable;
    bool takes_all;
} search;

static void note_found(void *thing) {
    if (!IS_GUARDED(thing))
        dbuf_put(search.found, (void *)&(struct Owned){thing, search.variable, search.takes_all}, sizeof(struct Owned));
    IS_GUARDED(thing) = true;
}

static void search_child(JSRuntime *rt, JSGCObjectHeader *child) {
    if (JS_GC_TYPE(child) == JS_GC_OBJ_TYPE_JS_OBJECT ? !IS_GUARDED(child) && (search.takes_all || is_apps_data(drafting, (JSObject *)child))
                                                      : JS_GC_TYPE(child) == JS_GC_OBJ_TYPE_VAR_REF && search.takes_all)
        note_found(child);
}

/* Adds what the things in `found` lead to: all of it, or only the app's data. */
static void search_from(JSContext *ctx, DynBuf *found, bool takes_all) {
    for (size_t at = 0; at < found->size; at += sizeof(struct Owned)) {
        struct Owned next = *(struct Owned *)(found->buf + at);
        search = (struct Search){found, next.variable, takes_all};
        mark_children(ctx->rt, next.thing, search_child);
        if (takes_all && JS_GC_TYPE(next.thing) == JS_GC_OBJ_TYPE_JS_OBJECT && ((JSObject *)next.thing)->shape->proto)
            note_found(((JSObject *)next.thing)->shape->proto);
    }
}

static int find_owned(JSContext *ctx) {
    DynBuf *owned = &ctx->rt->extras.owned, of_packages;
    js_dbuf_init(ctx, owned), js_dbuf_init(ctx, &of_packages);
    struct list_head *link;
    /* What the app imports from a package is the package's. */
    search = (struct Search){&of_packages};
    note_found(JS_VALUE_GET_OBJ(ctx->global_obj));
    list_for_each(link, &ctx->loaded_modules) {
        JSValue function = list_entry(link, JSModuleDef, link)->func_obj;
        JSFunctionBytecode *code = is_apps_function(ctx, function) ? NULL : JS_GetFunctionBytecode(function);
        for (int index = 0; code && index < code->closure_var_count; index++) {
            if (code->closure_var[index].closure_type != JS_CLOSURE_MODULE_DECL)
                continue;
            JSVarRef *variable = JS_VALUE_GET_OBJ(function)->u.func.var_refs[index];
            note_found(variable);
            if (JS_IsObject(*variable->pvalue))
                note_found(JS_VALUE_GET_OBJ(*variable->pvalue));
        }
    }
    list_for_each(link, &ctx->rt->extras.sealed) {
        JSObject *function = (JSObject *)list_entry(link, JSGCObjectHeader, link);
        if (JS_GC_TYPE(function) != JS_GC_OBJ_TYPE_JS_OBJECT || !is_apps_function(ctx, JS_MKPTR(JS_TAG_OBJECT, function)))
            continue;
        JSFunctionBytecode *code = function->u.func.function_bytecode;
        for (int index = 0; index < code->closure_var_count; index++) {
            search = (struct Search){owned, code->closure_var[index].var_name};
            if (function->u.func.var_refs[index])
                note_found(function->u.func.var_refs[index]);
        }
    }
    search_from(ctx, owned, false);
    search_from(ctx, &of_packages, true);
    /* What is left, packages made for the app. */
    search_from(ctx, owned, true);
    if (owned->size)
        qsort(owned->buf, owned->size / sizeof(struct Owned), sizeof(struct Owned), compare_owned);
    bool has_failed = owned->error || of_packages.error;
    dbuf_free(&of_packages);
    return has_failed ? (JS_ThrowOutOfMemory(ctx), -1) : 0;
}

/* Its variable is null if the change is to what a package keeps for itself. */
static struct Owned owner_of(JSRuntime *rt, struct Change *change) {
    DynBuf *owned = &rt->extras.owned;
    void *thing = change->kind == OF_BYTES ? change->owner : change->target;
    struct Owned *found = owned->size ? bsearch(&thing, owned->buf, owned->size / sizeof(*found), sizeof(*found), compare_owned) : NULL;
    return found ? *found : (struct Owned){0};
}

static bool is_apps(struct Owned owner) {
    return owner.variable && !owner.is_instance;
}

/* In `fixed.rs`. */
bool hence_is_reviewed(const char *file, const char *function, bool is_instance);

static bool is_reviewed(JSContext *ctx, const char *file, JSObject *function, bool is_instance) {
    JSValue name = peek(function, JS_ATOM_name);
    const char *text = JS_IsString(name) ? JS_ToCString(ctx, name) : NULL;
    bool is_listed = hence_is_reviewed(file, text ?: "", is_instance);
    JS_FreeCString(ctx, text);
    return is_listed;
}

/* `files` has the beginning of a file's name on each line, and must outlive the engine. */
void hence_allow(JSRuntime *rt, const char *files) {
    rt->extras.allowed = files;
}

static bool is_allowed(JSRuntime *rt, const char *file) {
    for (const char *line = rt->extras.allowed, *end; line && (end = strchr(line, '\n')); line = end + 1) {
        if (!strncmp(file, line, end - line))
            return true;
    }
    return false;
}

static void note_refused(JSRuntime *rt, struct Change *change) {
    if (!rt->extras.refused.file)
        rt->extras.refused = (struct Refused){JS_DupAtomRT(rt, change->file ?: JS_ATOM_empty_string), owner_of(rt, change).variable};
}

static bool is_of_pattern(struct Change *change) {
    return change->kind == OF_PROPERTIES && ((JSObject *)change->target)->class_id == JS_CLASS_REGEXP;
}

/* Compilers copy helpers into many packages, and some of those replace themselves with a built-in on first use. */
static bool is_compilers_helper(JSContext *ctx, JSStackFrame *frame, struct Change *change) {
    JSFunctionBytecode *code = code_of(frame);
    char buffer[64];
    for (int index = 0; index < code->closure_var_count; index++) {
        JSVarRef *variable = JS_VALUE_GET_OBJ(frame->cur_func)->u.func.var_refs[index];
        if (variable == change->target && JS_IsFunction(ctx, *variable->pvalue))
            return hence_is_reviewed("*", JS_AtomGetStr(ctx, buffer, sizeof(buffer), code->closure_var[index].var_name), false);
    }
    return false;
}

/* The writer is the innermost code that is not neutral. It is trusted if it, or a caller within its own package, has been reviewed. */
static bool is_writer_trusted(JSContext *ctx, struct Change *change) {
    char buffer[1024], package[1024];
    size_t length = 0;
    struct Owned owner = owner_of(ctx->rt, change);
    for (JSStackFrame *frame = ctx->rt->current_stack_frame; frame; frame = frame->prev_frame) {
        JSFunctionBytecode *code = code_of(frame);
        const char *file = file_of(ctx, code, buffer);
        if (!is_neutral(file) && !change->file) {
            change->file = JS_DupAtom(ctx, code->filename);
            if (is_allowed(ctx->rt, file) || strncmp(file, "node_modules/", 13))
                return is_allowed(ctx->rt, file);
            if (is_compilers_helper(ctx, frame, change))
                return true;
            memcpy(package, file, length = 14 + strcspn(file + 13, "/"));
        }
        if (!is_neutral(file) && strncmp(file, package, length))
            return false;
        if (!is_neutral(file) && is_reviewed(ctx, file, JS_VALUE_GET_OBJ(frame->cur_func), owner.is_instance))
            return !is_apps(owner);
    }
    return !change->file && is_allowed(ctx->rt, "");
}

static void judge(JSContext *ctx, struct Change *change) {
    JSStackFrame *frame = ctx->rt->current_stack_frame;
    change->file = JS_ATOM_NULL, change->settled = JS_UNDEFINED, change->verdict = TRUSTED;
    /* Awaiting a promise, or importing a module, adds to its list of waiters. A native closure is copied whenever it is called. */
    int class = change->kind == OF_INSIDE ? ((JSObject *)change->target)->class_id : 0;
    if (change->kind == OF_MODULE || class == JS_CLASS_PROMISE || class == JS_CLASS_C_FUNCTION_DATA || is_writer_trusted(ctx, change))
        return;
    if (code_of(frame) && file_contains(ctx, code_of(frame), "?require")) {
        /* The bundler's code notes that a CommonJS file has begun, or has run. */
        settle_modules(ctx, frame->prev_frame);
        change->verdict = change->kind == OF_VARIABLE ? SETS_UP : TRUSTED;
    } else if (is_loading(ctx, frame) && ((change->kind != OF_BYTES && !IS_SEALED(change->target)) || is_late_variable(&ctx->rt->extras.draft, change->target))) {
        change->verdict = SETS_UP;
    } else {
        change->verdict = UNTRUSTED;
        if (!is_of_pattern(change))
            note_refused(ctx->rt, change);
    }
}

/* Judges a write to what a late module made, if that is what `target` is. */
static bool is_late(int kind, void *target) {
    if (IS_SEALED(target))
        return false;
    struct Change change = {.kind = kind, .target = target};
    judge(drafting, &change);
    JS_FreeAtom(drafting, change.file);
    if (change.verdict == TRUSTED)
        IS_GUARDED(target) = IS_INSIDE_GUARDED(target) = false;
    return true;
}

static void judge_settled(JSContext *ctx, struct Change *change) {
    if (JS_IsSameValue(ctx, change->settled, *((JSVarRef *)change->target)->pvalue))
        return;
    char buffer[1024];
    if (!strstr(JS_AtomGetStr(ctx, buffer, sizeof(buffer), change->file), "?require"))
        note_refused(ctx->rt, change);
}

/* Every search sets its pattern's `lastIndex`, so patterns are judged by how the call leaves them. A package's may stop anywhere. */
void hence_judge_end(JSContext *ctx) {
    struct Draft *draft = &ctx->rt->extras.draft;
    for (uint32_t at = 0; at < draft->count; at++) {
        struct Change *before = &draft->changes[at];
        JSObject *now = before->target;
        if (before->verdict == SETTLED)
            judge_settled(ctx, before);
        if (before->verdict != UNTRUSTED || !is_of_pattern(before))
            continue;
        bool is_same = now->shape->prop_count == before->shape->prop_count && now->u.regexp.pattern == before->body.regexp.pattern;
        for (int index = !is_apps(owner_of(ctx->rt, before)); is_same && index < now->shape->prop_count; index++) {
            bool are_values = !((get_shape_prop(now->shape)[index].flags | get_shape_prop(before->shape)[index].flags) & JS_PROP_TMASK);
            is_same = !are_values || JS_IsSameValue(ctx, now->prop[index].u.value, before->properties[index].u.value);
        }
        if (!is_same)
            note_refused(ctx->rt, before);
    }
}

/* The names of the file and the variable, if known, of the first change that was refused since this was last asked. */
void *hence_take_refused_change(JSRuntime *rt) {
    struct Refused refused = rt->extras.refused;
    if (likely(!refused.file))
        return NULL;
    static _Thread_local char names[2][1024];
    char buffer[1024];
    snprintf(names[0], sizeof(*names), "%s", JS_AtomGetStrRT(rt, buffer, sizeof(buffer), refused.file));
    snprintf(names[1], sizeof(*names), "%s", JS_AtomGetStrRT(rt, buffer, sizeof(buffer), refused.variable ?: JS_ATOM_empty_string));
    JS_FreeAtomRT(rt, refused.file);
    rt->extras.refused.file = JS_ATOM_NULL;
    return names;
}
