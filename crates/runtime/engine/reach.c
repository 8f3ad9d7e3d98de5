/* The state that memos can reach. See rule 160.

   It follows what the collector follows, the globals that code names, and the built-ins that have been written to.
   It runs no code. */

/* The collector's callback takes no argument of ours. What is in it has its mark set. */
static _Thread_local struct State *reaching;

static void reach_holder(JSRuntime *rt, JSGCObjectHeader *holder) {
    if (JS_GC_TYPE(holder) == JS_GC_OBJ_TYPE_SHAPE)
        return mark_children(rt, holder, reach_holder);
    if (JS_GC_TYPE(holder) == JS_GC_OBJ_TYPE_JS_CONTEXT || JS_GC_MARK(holder))
        return;
    JSObject *object = JS_GC_TYPE(holder) == JS_GC_OBJ_TYPE_JS_OBJECT ? (JSObject *)holder : NULL;
    if (object && object->is_pristine)
        return;
    JS_GC_MARK(holder) = !dbuf_put(&reaching->holders, (uint8_t *)&holder, sizeof(holder));
}

/* Makes a property that would be made on first use. Like the next three, it is false if not all can be watched. */
static bool make_property(JSContext *ctx, JSObject *object, JSShapeProperty *key, JSProperty *property) {
    if ((key->flags & JS_PROP_TMASK) != JS_PROP_AUTOINIT || !JS_AutoInitProperty(ctx, object, key->atom, property, key))
        return true;
    JS_FreeValue(ctx, JS_GetException(ctx));
    return false;
}

static bool reach_global(JSContext *ctx, JSAtom name) {
    FOR_EACH_IN(JSAtom, known, reaching->globals) {
        if (*known == name)
            return true;
    }
    if (!dbuf_put(&reaching->globals, (uint8_t *)&name, sizeof(name)))
        JS_DupAtom(ctx, name);
    JSObject *global = JS_VALUE_GET_OBJ(ctx->global_obj);
    JSProperty *property;
    JSShapeProperty *key = find_own_property(&property, global, name);
    if (key && !make_property(ctx, global, key, property))
        return false;
    JSValue value = peek(global, name);
    JS_MarkValue(ctx->rt, JS_IsException(value) ? ctx->global_obj : value, reach_holder);
    return true;
}

static bool reach_from_code(JSContext *ctx, JSFunctionBytecode *code) {
    FOR_EACH_INSTRUCTION(at, code) {
        bool names_global = *at == OP_get_var || *at == OP_get_var_undef || *at == OP_put_var || *at == OP_make_var_ref;
        bool imports = *at == OP_import || (*at == OP_special_object && at[1] == OP_SPECIAL_OBJECT_IMPORT_META);
        if (imports || (names_global && !reach_global(ctx, get_u32(at + 1))))
            return false;
        if (*at == OP_push_this && !code->is_strict_mode)
            JS_MarkValue(ctx->rt, ctx->global_obj, reach_holder);
    }
    return true;
}

static bool prepare_object(JSContext *ctx, JSObject *object) {
    for (int index = 0; index < object->shape->prop_count; index++) {
        if (!make_property(ctx, object, &get_shape_prop(object->shape)[index], &object->prop[index]))
            return false;
    }
    /* A variable of a function that has not returned lies on its stack. */
    bool is_closure = js_class_has_bytecode(object->class_id) && object->u.func.var_refs;
    for (int index = 0; is_closure && index < object->u.func.function_bytecode->closure_var_count; index++) {
        if (object->u.func.var_refs[index] && !object->u.func.var_refs[index]->is_detached)
            return false;
    }
    return true;
}

static bool is_frozen(JSObject *object) {
    bool is_frozen = !object->extensible && !object->fast_array && (object->class_id == JS_CLASS_OBJECT || object->class_id == JS_CLASS_ARRAY);
    for (int index = 0; is_frozen && index < object->shape->prop_count; index++)
        is_frozen = !(get_shape_prop(object->shape)[index].flags & (JS_PROP_WRITABLE | JS_PROP_CONFIGURABLE));
    return is_frozen;
}

static void reach_built_ins(JSContext *ctx) {
    JSObject *inherited = JS_VALUE_GET_OBJ(ctx->global_obj)->shape->proto;
    struct list_head *link;
    list_for_each(link, &ctx->rt->gc_obj_list) {
        JSObject *object = (JSObject *)list_entry(link, JSGCObjectHeader, link);
        if (JS_GC_TYPE(object) == JS_GC_OBJ_TYPE_JS_OBJECT && (object->is_built_in || object == inherited))
            reach_holder(ctx->rt, &object->header);
    }
}

/* Leaves in `reaching` the objects and variables that could change. */
static bool reach_all(JSContext *ctx) {
    bool is_well = true;
    for (size_t at = 0; is_well && at < reaching->holders.size; at += sizeof(void *)) {
        JSGCObjectHeader *holder = *(JSGCObjectHeader **)(reaching->holders.buf + at);
        if (JS_GC_TYPE(holder) == JS_GC_OBJ_TYPE_JS_OBJECT)
            is_well = prepare_object(ctx, (JSObject *)holder);
        else if (JS_GC_TYPE(holder) == JS_GC_OBJ_TYPE_FUNCTION_BYTECODE)
            is_well = reach_from_code(ctx, (JSFunctionBytecode *)holder);
        else
            is_well = JS_GC_TYPE(holder) == JS_GC_OBJ_TYPE_VAR_REF && ((JSVarRef *)holder)->is_detached;
        mark_children(ctx->rt, holder, reach_holder);
    }
    DynBuf reached = reaching->holders;
    js_dbuf_init(ctx, &reaching->holders);
    FOR_EACH_IN(JSGCObjectHeader *, holder, reached) {
        JS_GC_MARK(*holder) = 0;
        bool is_object = JS_GC_TYPE(*holder) == JS_GC_OBJ_TYPE_JS_OBJECT;
        if (is_well && (is_object ? !is_frozen((JSObject *)*holder) : JS_GC_TYPE(*holder) == JS_GC_OBJ_TYPE_VAR_REF))
            hold(reaching, *holder);
    }
    is_well &= !dbuf_error(&reached);
    dbuf_free(&reached);
    return is_well;
}

static void free_state(JSContext *ctx, struct State *state) {
    FOR_EACH_IN(JSValue, value, state->contents)
        JS_FreeValue(ctx, *value);
    FOR_EACH_IN(JSAtom, name, state->globals)
        JS_FreeAtom(ctx, *name);
    FOR_EACH_IN(JSGCObjectHeader *, holder, state->holders) {
        if (JS_GC_TYPE(*holder) == JS_GC_OBJ_TYPE_VAR_REF)
            free_var_ref(ctx->rt, (JSVarRef *)*holder);
        else
            JS_FreeValue(ctx, JS_MKPTR(JS_TAG_OBJECT, *holder));
    }
    dbuf_free(&state->contents);
    dbuf_free(&state->globals);
    dbuf_free(&state->holders);
    js_free(ctx, state);
}

/* The state of all that `roots` reach, in place of an `earlier` one. Null if no later comparison could tell, or if
   it has over `most` values. */
struct State *hence_note_reach(JSContext *ctx, struct State *earlier, size_t most, size_t count, const JSValue *roots) {
    if (earlier)
        free_state(ctx, earlier);
    struct State *state = reaching = new_state(ctx);
    if (!state)
        return NULL;
    for (size_t index = 0; index < count; index++)
        JS_MarkValue(ctx->rt, roots[index], reach_holder);
    if (count)
        reach_built_ins(ctx);
    struct Listing list = {ctx, &state->contents, .most = most};
    if (reach_all(ctx) && list_contents(&list, state) && list.count + list.bytes <= most)
        return state;
    free_state(ctx, state);
    return NULL;
}
