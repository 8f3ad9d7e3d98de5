/* Whose each thing of the top level is. That is settled once, as it becomes fixed, by who made it and who holds it. */

/* A thing, and the app's variable that leads to it, if that is known. */
struct Owned {
    void *thing;
    JSAtom variable;
    enum Owner owner;
};

static int compare_owned(const void *a, const void *b) {
    return (*(uintptr_t *)a > *(uintptr_t *)b) - (*(uintptr_t *)a < *(uintptr_t *)b);
}

/* Built-ins and `eval`'s code act for whoever called them. */
static bool is_neutral(const char *file) {
    return !*file || *file == '<' || !strncmp(file, "hence?", 6) || !strncmp(file, "node_modules/(", 14);
}

/* A file's name, from its last `node_modules/` on. */
static const char *file_named(JSContext *ctx, JSAtom name, char buffer[static 1024]) {
    const char *file = name ? JS_AtomGetStr(ctx, buffer, 1024, name) : "";
    for (const char *inner; *file && (inner = strstr(file + 1, "node_modules/"));)
        file = inner;
    return file;
}

static const char *file_of(JSContext *ctx, JSFunctionBytecode *code, char buffer[static 1024]) {
    return file_named(ctx, code ? code->filename : JS_ATOM_NULL, buffer);
}

static bool is_apps_file(const char *file) {
    return !is_neutral(file) && strncmp(file, "node_modules/", 13);
}

static bool is_apps_function(JSContext *ctx, JSValueConst value) {
    char buffer[1024];
    return is_apps_file(file_of(ctx, JS_GetFunctionBytecode(value), buffer));
}

/* Whether the innermost code that is not neutral is a package's. */
static no_inline bool is_package_running(JSContext *ctx) {
    char buffer[1024];
    for (JSStackFrame *frame = ctx->rt->current_stack_frame; frame; frame = frame->prev_frame) {
        const char *file = file_of(ctx, code_of(frame), buffer);
        if (!is_neutral(file))
            return !is_apps_file(file);
    }
    return true;
}

/* The maker is noted of all that may become fixed: at the top level, and in a call that may have begun a late module. */
static INLINE void note_maker(JSContext *ctx, JSObject *object) {
    struct Extras *extras = &ctx->rt->extras;
    object->is_by_package = unlikely(!extras->sealed.next || (extras->has_late_modules && extras->draft.count)) && is_package_running(ctx);
}

/* Plain data, what built-ins make of it, or an instance of one of the app's classes. */
static bool is_apps_data(JSContext *ctx, JSObject *object) {
    int class = object->class_id;
    JSObject *prototype = object->shape->proto;
    if (class == JS_CLASS_OBJECT)
        return !is_object(ctx->global_obj, object) &&
               (!prototype || is_object(ctx->class_proto[class], prototype) || is_apps_function(ctx, peek(prototype, JS_ATOM_constructor)));
    if (class == JS_CLASS_BOUND_FUNCTION)
        return !JS_GetFunctionBytecode(object->u.bound_function->func_obj) || is_apps_function(ctx, object->u.bound_function->func_obj);
    return (class >= JS_CLASS_ITERATOR_CONCAT && class <= JS_CLASS_REGEXP_STRING_ITERATOR) || class == JS_CLASS_ARRAY ||
           class == JS_CLASS_DATE || class == JS_CLASS_REGEXP ||
           (class >= JS_CLASS_ARRAY_BUFFER && class <= JS_CLASS_DATAVIEW) || (class >= JS_CLASS_MAP && class <= JS_CLASS_WEAKSET) ||
           is_apps_function(ctx, JS_MKPTR(JS_TAG_OBJECT, object));
}

/* A package's class makes its instances in its caller's frame, so the maker alone does not tell. */
static bool is_made_by_app(JSContext *ctx, JSValueConst value) {
    return JS_IsObject(value) && !JS_VALUE_GET_OBJ(value)->is_by_package &&
           (JS_IsProxy(value) || is_apps_data(ctx, JS_VALUE_GET_OBJ(value)));
}

/* `IS_GUARDED` marks what the searches have seen. */
static _Thread_local struct Search {
    DynBuf *found;
    JSAtom variable;
    bool takes_all, takes_variables;
} search;

static void note_found(void *thing) {
    if (IS_GUARDED(thing) || IS_SEALED(thing))
        return;
    bool is_by_package = JS_GC_TYPE(thing) == JS_GC_OBJ_TYPE_JS_OBJECT && ((JSObject *)thing)->is_by_package;
    enum Owner owner = search.takes_all ? INSTANCE : is_by_package ? RESULT : APP;
    dbuf_put(search.found, (void *)&(struct Owned){thing, search.variable, owner}, sizeof(struct Owned));
    IS_GUARDED(thing) = true;
}

static void search_child(JSRuntime *rt, JSGCObjectHeader *child) {
    if (JS_GC_TYPE(child) == JS_GC_OBJ_TYPE_JS_OBJECT ? !IS_GUARDED(child) && (search.takes_all || is_apps_data(drafting, (JSObject *)child))
                                                      : JS_GC_TYPE(child) == JS_GC_OBJ_TYPE_VAR_REF && search.takes_variables)
        note_found(child);
}

/* Adds what the things in `found` lead to: all of it, or only the app's data. */
static void search_from(JSContext *ctx, DynBuf *found, bool takes_all) {
    for (size_t at = 0; at < found->size; at += sizeof(struct Owned)) {
        struct Owned next = *(struct Owned *)(found->buf + at);
        bool is_object = JS_GC_TYPE(next.thing) == JS_GC_OBJ_TYPE_JS_OBJECT;
        bool takes_variables = takes_all || (is_object && is_apps_function(ctx, JS_MKPTR(JS_TAG_OBJECT, next.thing)));
        search = (struct Search){found, next.variable, takes_all, takes_variables};
        mark_children(ctx->rt, next.thing, search_child);
        if (takes_all && is_object && ((JSObject *)next.thing)->shape->proto)
            note_found(((JSObject *)next.thing)->shape->proto);
    }
}

/* From the roots of each. The app's data is the app's even if a package holds it too. What is left at the end, packages made for the app. */
static void search_all(JSContext *ctx, DynBuf *of_app, DynBuf *of_packages) {
    search_from(ctx, of_app, false);
    search_from(ctx, of_packages, true);
    search_from(ctx, of_app, true);
}

/* What the app's own code made and put on the global object. */
static void note_globals(JSContext *ctx, DynBuf *owned) {
    JSObject *global = JS_VALUE_GET_OBJ(ctx->global_obj);
    for (int index = 0; index < global->shape->prop_count; index++) {
        JSShapeProperty *key = &get_shape_prop(global->shape)[index];
        JSValue value = (key->flags & (JS_PROP_TMASK | JS_PROP_ENUMERABLE)) == JS_PROP_ENUMERABLE ? global->prop[index].u.value : JS_UNDEFINED;
        search = (struct Search){owned, key->atom};
        if (is_made_by_app(ctx, value))
            note_found(JS_VALUE_GET_OBJ(value));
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
            if (JS_IsObject(*variable->pvalue) && !is_made_by_app(ctx, *variable->pvalue))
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
    note_globals(ctx, owned);
    search_all(ctx, owned, &of_packages);
    if (owned->size)
        qsort(owned->buf, owned->size / sizeof(struct Owned), sizeof(struct Owned), compare_owned);
    bool has_failed = owned->error || of_packages.error;
    dbuf_free(&of_packages);
    return has_failed ? (JS_ThrowOutOfMemory(ctx), -1) : 0;
}

static void note_late(DynBuf *found, bool is_of_packages) {
    for (size_t at = 0; at < found->size; at += sizeof(struct Owned)) {
        struct Owned next = *(struct Owned *)(found->buf + at);
        if (IS_SEALED(next.thing))
            continue;
        IS_INSIDE_GUARDED(next.thing) = true;
        if (JS_GC_TYPE(next.thing) == JS_GC_OBJ_TYPE_JS_OBJECT)
            ((JSObject *)next.thing)->late_owner = is_of_packages ? PACKAGE : next.owner;
        else
            ((JSVarRef *)next.thing)->late_owner = is_of_packages ? PACKAGE : next.owner;
    }
    dbuf_free(found);
}

static void unguard_child(JSRuntime *rt, JSGCObjectHeader *child) {
    if (IS_GUARDED(child) && !IS_SEALED(child)) {
        IS_GUARDED(child) = false;
        dbuf_put(search.found, (void *)&child, sizeof(child));
    }
}

/* A search stops at what is guarded, and so would miss what has been added there since. */
static void unguard_late(JSContext *ctx, struct Draft *draft) {
    DynBuf found;
    js_dbuf_init(ctx, search.found = &found);
    for (struct Change *change = draft->changes; change < draft->changes + draft->count; change++)
        JS_MarkValue(ctx->rt, change->settled, unguard_child);
    for (size_t at = 0; at < found.size; at += sizeof(void *))
        mark_children(ctx->rt, *(void **)(found.buf + at), unguard_child);
    dbuf_free(&found);
}

/* Guards all that the settled variables of a call's late modules lead to. Each thing keeps its owner, as it may be freed at any time. */
static void guard_late(JSContext *ctx, struct Draft *draft) {
    if (ctx->rt->extras.may_late_things_grow)
        unguard_late(ctx, draft);
    DynBuf found[2];
    for (int is_apps = 0; is_apps < 2; is_apps++) {
        js_dbuf_init(ctx, &found[is_apps]);
        for (struct Change *change = draft->changes; change < draft->changes + draft->count; change++) {
            char buffer[1024];
            if (change->verdict != SETTLED || !JS_IsObject(change->settled) || is_apps != is_apps_file(file_named(ctx, change->file, buffer)))
                continue;
            /* The app's roots are its variables, which are sealed, so the search decides what their values are. */
            search = (struct Search){&found[is_apps]};
            if (is_apps)
                dbuf_put(search.found, (void *)&(struct Owned){change->target, .owner = APP}, sizeof(struct Owned));
            else if (!is_made_by_app(ctx, change->settled))
                note_found(JS_VALUE_GET_OBJ(change->settled));
            else
                dbuf_put(search.found, (void *)&(struct Owned){change->target}, sizeof(struct Owned));
        }
    }
    search_all(ctx, &found[true], &found[false]);
    note_late(&found[true], false), note_late(&found[false], true);
}

static struct Owned owner_of(JSRuntime *rt, struct Change *change) {
    DynBuf *owned = &rt->extras.owned;
    void *thing = change->kind == OF_BYTES ? change->owner : change->target;
    if (thing && change->kind != OF_MODULE && !IS_SEALED(thing))
        return (struct Owned){.owner = change->kind == OF_VARIABLE ? ((JSVarRef *)thing)->late_owner : ((JSObject *)thing)->late_owner};
    struct Owned *found = owned->size ? bsearch(&thing, owned->buf, owned->size / sizeof(*found), sizeof(*found), compare_owned) : NULL;
    return found ? *found : (struct Owned){.owner = PACKAGE};
}

/* Whether the app's code made what is changed, whoever holds it now: the options that it gave a package, say. */
static bool is_given(JSContext *ctx, struct Change *change) {
    void *thing = change->kind == OF_BYTES ? change->owner : change->kind == OF_VARIABLE || change->kind == OF_MODULE ? NULL : change->target;
    return thing && is_made_by_app(ctx, JS_MKPTR(JS_TAG_OBJECT, thing));
}
